package io.fenceline.jdbc;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * The server's plan for a statement. Each question allows a shortcut, and is answered from a short
 * list of plan nodes: a plan that is not understood gets no shortcut.
 */
final class Plan {
  static final String EXPLAIN = "EXPLAIN (VERBOSE, COSTS OFF, FORMAT XML) ";

  /** Nodes whose every output row is made from one row of each input, whatever the others are. */
  private static final Set<String> ROW_BY_ROW =
      Set.of(
          "Seq Scan",
          "Index Scan",
          "Index Only Scan",
          "Bitmap Heap Scan",
          "Bitmap Index Scan",
          "BitmapAnd",
          "BitmapOr",
          "Values Scan",
          "Function Scan",
          "Subquery Scan",
          "Result",
          "ProjectSet",
          "Append",
          "Merge Append",
          "Sort",
          "Incremental Sort",
          "Nested Loop",
          "Hash Join",
          "Merge Join",
          "Hash",
          "Materialize",
          "Memoize",
          "LockRows");

  /** Nodes that pass rows on unchanged, and choose them by the rows before. */
  private static final Set<String> CHOOSING = Set.of("Limit", "Unique");

  private static final String NAME = "(?:\"(?:[^\"]|\"\")++\"|[\\w$]++)";
  private static final Pattern TICKETS = Pattern.compile("(?:" + NAME + "\\.)?tickets");
  private static final Pattern USE = Pattern.compile("open_table\\(.*'(?:view|policy)'::text\\)");

  private static final String CONSTANT =
      "'((?:[^']|'')*+)'(?:::[\\w .,\"()\\[\\]]+?)?|(\\d[\\d.]*+|true|false)(?:::[\\w(),]++)?";

  private static final Pattern WHOLE_CONSTANT = Pattern.compile(CONSTANT);

  /** It matches names too, so as to pass over the digits in them. */
  private static final Pattern ANY_CONSTANT = Pattern.compile(CONSTANT + "|" + NAME);

  /** A new parser costs as much as a small plan does. */
  private static final Queue<DocumentBuilder> IDLE_PARSERS = new ArrayBlockingQueue<>(16);

  private final Element top;
  private final List<Element> nodes;

  private Plan(Element top) {
    this.top = top;
    nodes = within(top).toList();
  }

  /** Null if it is not one plan. XML has no way to write some characters of a constant. */
  static @Nullable Plan parse(@Nullable String xml) {
    if (xml == null) {
      return null;
    }
    try {
      DocumentBuilder idle = IDLE_PARSERS.poll();
      DocumentBuilder parser = idle == null ? newParser() : idle;
      Element root = parser.parse(new InputSource(new StringReader(xml))).getDocumentElement();
      IDLE_PARSERS.offer(parser);
      List<Element> plans = children(root, "Query").flatMap(q -> children(q, "Plan")).toList();
      return plans.size() == 1 ? new Plan(plans.get(0)) : null;
    } catch (SAXException | IOException | ParserConfigurationException unreadable) {
      return null;
    }
  }

  private static DocumentBuilder newParser() throws ParserConfigurationException {
    DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
    factory.setFeature("http://apache.org/xml/features/dom/defer-node-expansion", false);
    DocumentBuilder parser = factory.newDocumentBuilder();
    // Its own handler would print errors.
    parser.setErrorHandler(new DefaultHandler());
    return parser;
  }

  /** Whether it calls none of these functions. */
  boolean callsNoneOf(Set<String> names) {
    String text = top.getTextContent();
    return !names.contains("*") && names.stream().noneMatch(name -> text.contains(name + "("));
  }

  /**
   * Whether each row of the result holds the tickets of every protected row that its values are
   * from.
   *
   * @param columns those of the result's columns, from 1, that are a protected table's tickets
   * @param uses how many uses of protected tables the server reported
   */
  boolean showsTickets(List<Integer> columns, int uses) {
    List<String> output = output(top);
    long shown =
        columns.stream()
            .map(column -> column <= output.size() ? output.get(column - 1) : "")
            .filter(TICKETS.asMatchPredicate())
            .distinct()
            .count();
    long planned = nodes.stream().filter(Plan::opensTable).count();
    return shown == planned
        && uses <= planned
        && nodes.stream().allMatch(node -> isRowByRow(node) || CHOOSING.contains(type(node)))
        && nodes.stream().noneMatch(node -> isSubquery(node) && readsProtected(node));
  }

  /** For a plan that shows its tickets: whether to drop a result's row is to delete its source. */
  boolean allowsSkipping() {
    return nodes.stream().allMatch(node -> isRowByRow(node) && !padsProtected(node));
  }

  /** Whether all that it writes is one protected table, apart from what triggers do. */
  boolean onlyChangesProtected() {
    return type(top).equals("ModifyTable")
        && nodes.stream().filter(node -> type(node).equals("ModifyTable")).count() == 1
        && Set.of("Update", "Delete").contains(text(top, "Operation"))
        && nodes.stream()
            .filter(node -> !node.equals(top) && text(node, "Alias").equals(text(top, "Alias")))
            .anyMatch(Plan::readsProtected);
  }

  /** The constants that an update assigns, in the text of their types. Its parameters are such. */
  List<String> assignedConstants() {
    List<String> constants = new ArrayList<>();
    if (text(top, "Operation").equals("Update")) {
      for (String value : inputs(top).findFirst().map(Plan::output).orElse(List.of())) {
        Matcher constant = WHOLE_CONSTANT.matcher(value);
        if (constant.matches()) {
          constants.add(valueOf(constant));
        }
      }
    }
    return constants;
  }

  /** The constants in its conditions, and the items of those that are simple arrays. */
  List<String> soughtConstants() {
    List<String> constants = new ArrayList<>();
    for (Element node : nodes) {
      for (String condition : List.of("Index-Cond", "Recheck-Cond", "Filter")) {
        for (Matcher found = ANY_CONSTANT.matcher(text(node, condition)); found.find(); ) {
          if (found.group(1) != null || found.group(2) != null) {
            String value = valueOf(found);
            constants.addAll(
                value.startsWith("{") ? List.of(value.split("[{,}]")) : List.of(value));
          }
        }
      }
    }
    return constants;
  }

  private static String valueOf(Matcher constant) {
    String bare = constant.group(2);
    return bare == null
        ? constant.group(1).replace("''", "'")
        : Character.isLetter(bare.charAt(0)) ? bare.substring(0, 1) : bare;
  }

  private static boolean isRowByRow(Element node) {
    return ROW_BY_ROW.contains(type(node)) || !readsProtected(node);
  }

  /** Whether it is a join that gives a row where it finds none of a protected table. */
  private static boolean padsProtected(Element node) {
    List<Element> sides = inputs(node).toList();
    return switch (text(node, "Join-Type")) {
      case "", "Inner" -> false;
      case "Left", "Semi", "Anti" -> readsProtected(sides.get(1));
      case "Right" -> readsProtected(sides.get(0));
      default -> readsProtected(node);
    };
  }

  private static boolean opensTable(Element node) {
    return isSubquery(node) && output(node).stream().anyMatch(USE.asPredicate());
  }

  private static boolean readsProtected(Element node) {
    return within(node).anyMatch(each -> text(each, "Filter").contains("filter_late("));
  }

  private static boolean isSubquery(Element node) {
    return Set.of("InitPlan", "SubPlan").contains(text(node, "Parent-Relationship"));
  }

  /** A node that appends its inputs lists no output of its own. */
  private static List<String> output(Element node) {
    List<String> own =
        children(node, "Output")
            .flatMap(list -> children(list, "Item"))
            .map(Node::getTextContent)
            .toList();
    return own.isEmpty() ? inputs(node).findFirst().map(Plan::output).orElse(own) : own;
  }

  private static Stream<Element> inputs(Element node) {
    return below(node).filter(child -> !isSubquery(child));
  }

  private static Stream<Element> within(Element node) {
    return Stream.concat(Stream.of(node), below(node).flatMap(Plan::within));
  }

  private static Stream<Element> below(Element node) {
    return children(node, "Plans").flatMap(list -> children(list, "Plan"));
  }

  private static String type(Element node) {
    return text(node, "Node-Type");
  }

  private static String text(Element node, String field) {
    return children(node, field).findFirst().map(Node::getTextContent).orElse("");
  }

  private static Stream<Element> children(Element parent, String name) {
    NodeList all = parent.getChildNodes();
    return IntStream.range(0, all.getLength())
        .mapToObj(all::item)
        .filter(child -> child.getNodeName().equals(name))
        .map(Element.class::cast);
  }
}
