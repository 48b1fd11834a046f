package io.fenceline.checker;

import io.fenceline.checker.Faults.Fault;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Draws per-second figures as an SVG of stacked panels, with the faults shaded behind them. */
public final class Plot {
  /** A figure for each second. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  public record Curve(String label, double[] values) {}

  /** Curves that share an axis. An infinite value is drawn at the top. */
  public record Panel(String title, boolean logarithmic, List<Curve> curves) {}

  private static final int WIDTH = 900;
  private static final int PANEL_HEIGHT = 250;
  private static final int LEFT = 70;
  private static final int RIGHT = WIDTH - 20;
  private static final int ABOVE = 40;
  private static final int BELOW = 40;
  private static final int MOST_LABELLED_FAULTS = 12;
  private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#777777");

  private final StringBuilder svg = new StringBuilder();
  private final List<Fault> faults;
  private final long startMicros;
  private final int seconds;

  private Plot(List<Fault> faults, long startMicros, int seconds) {
    this.faults = faults;
    this.startMicros = startMicros;
    this.seconds = seconds;
  }

  public static String draw(Panel... panels) {
    return draw(List.of(), 0, panels);
  }

  static String draw(List<Fault> faults, long startMicros, Panel... panels) {
    Plot plot = new Plot(faults, startMicros, panels[0].curves.getFirst().values.length);
    plot.add(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>",
        WIDTH, PANEL_HEIGHT * panels.length);
    plot.add("<rect width='100%%' height='100%%' fill='white'/>");
    for (int i = 0; i < panels.length; i++) {
      plot.add("<g transform='translate(0 %d)'>", i * PANEL_HEIGHT);
      plot.panel(panels[i]);
      plot.add("</g>");
    }
    return plot.svg.append("</svg>\n").toString();
  }

  private void panel(Panel panel) {
    double most =
        panel.curves.stream()
            .flatMapToDouble(curve -> Arrays.stream(curve.values))
            .filter(Double::isFinite)
            .reduce(panel.logarithmic ? 10 : 5, Math::max);
    int lines = (int) Math.ceil(panel.logarithmic ? Math.log10(most) : most / step(most));
    double top = panel.logarithmic ? Math.pow(10, lines) : lines * step(most);
    shadeFaults();
    add("<text x='%d' y='22' font-size='14' font-weight='bold'>%s</text>", LEFT, panel.title);
    for (int i = 0; i <= lines; i++) {
      double value = panel.logarithmic ? Math.pow(10, i) : top * i / lines;
      double y = y(panel, value, top);
      add("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, RIGHT);
      add("<text x='%d' y='%.1f' text-anchor='end'>%,.0f</text>", LEFT - 6, y + 4, value);
    }
    for (int second = 0; second <= seconds; second += (int) step(Math.max(5, seconds / 2))) {
      int y = PANEL_HEIGHT - BELOW + 18;
      add("<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>", x(second), y, second);
    }
    for (int i = 0; i < panel.curves.size(); i++) {
      curve(panel, i, top);
    }
  }

  private void curve(Panel panel, int index, double top) {
    Curve curve = panel.curves.get(index);
    String colour = COLOURS.get(index);
    int x = RIGHT - 60 * (panel.curves.size() - 1 - index);
    add("<text x='%d' y='22' text-anchor='end' fill='%s'>%s</text>", x, colour, curve.label);
    add("<polyline fill='none' stroke-width='1.5' stroke='%s' points='", colour);
    for (int second = 0; second < seconds; second++) {
      if (!panel.logarithmic || curve.values[second] > 0) {
        add("%.1f,%.1f", x(second + 0.5), y(panel, curve.values[second], top));
      }
    }
    add("'/>");
  }

  private void shadeFaults() {
    for (int i = 0; i < faults.size(); i++) {
      Fault fault = faults.get(i);
      double from = x((fault.began() - startMicros) / 1e6);
      double width = Math.max(1, x((fault.lifted() - startMicros) / 1e6) - from);
      String label = (fault.kind() + " " + fault.target()).replaceAll("[^\\w ]", "");
      add(
          "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#e69f00' opacity='0.08'><title>%s</title></rect>",
          from, ABOVE, width, PANEL_HEIGHT - ABOVE - BELOW, label);
      if (faults.size() <= MOST_LABELLED_FAULTS) {
        int y = ABOVE + 11 * (1 + i % 4);
        add("<text x='%.1f' y='%d' font-size='10' fill='#a66f00'>%s</text>", from + 2, y, label);
      }
    }
  }

  /** 1, 2 or 5 times a power of ten, making at most five steps. */
  private static double step(double range) {
    double power = Math.pow(10, Math.floor(Math.log10(range / 5)));
    return power
        * (range <= 5 * power ? 1 : range <= 10 * power ? 2 : range <= 25 * power ? 5 : 10);
  }

  private double x(double second) {
    return LEFT + (RIGHT - LEFT) * Math.clamp(second / seconds, 0, 1);
  }

  private static double y(Panel panel, double value, double top) {
    double part = panel.logarithmic ? Math.log10(value) / Math.log10(top) : value / top;
    return PANEL_HEIGHT - BELOW - (PANEL_HEIGHT - ABOVE - BELOW) * Math.clamp(part, 0, 1);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only use of it.
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
