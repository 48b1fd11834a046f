package io.fenceline.jdbc;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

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

  private static final Set<String> PASSING_ALL =
      Set.of("Sort", "Incremental Sort", "Hash", "Materialize");

  /** A parameter, or an array of it alone, with casts that change no text. */
  private static final Pattern AS_ARRAY =
      Pattern.compile("(?:\\(|ARRAY\\[)*+\\$(\\d{1,5}+)(?:\\)::text(?:\\[])?|])*+");

  private static final String NAME = "(?:\"(?:[^\"]|\"\")++\"|[\\w$]++)";
  private static final Pattern TICKETS = Pattern.compile("(?:" + NAME + "\\.)?\"?tickets\"?");
  private static final Pattern USE =
      Pattern.compile("open_table\"?\\(.*'(?:view|policy)'::\"?text\"?\\)");
  private static final Pattern FILTER = Pattern.compile("filter_late\"?\\(");

  /** The server writes these as they are, though XML has no place for them. */
  private static final Pattern NOT_XML =
      Pattern.compile("[\\x00-\\x08\\x0B\\x0C\\x0E-\\x1F\\uFFFE\\uFFFF]");

  private static final String CONSTANT =
      "'((?:[^']|'')*+)'(?:::[\\w .,\"()\\[\\]]+?)?|(\\d[\\d.]*+|true|false)(?:::[\\w(),]++)?";

  /** It matches names too, so as to pass over the digits in them. */
  private static final Pattern ANY_CONSTANT = Pattern.compile(CONSTANT + "|" + NAME);

  private static final XMLInputFactory PARSERS = parsers();
  private static final Element ABSENT = new Element("", "", List.of());

  /** An element of the XML, which has either text or other elements. */
  private record Element(String name, String text, List<Element> children) {
    static Element read(XMLStreamReader xml) throws XMLStreamException {
      String name = xml.getLocalName();
      StringBuilder text = new StringBuilder();
      List<Element> children = new ArrayList<>();
      while (xml.next() != XMLStreamConstants.END_ELEMENT) {
        if (xml.isStartElement()) {
          children.add(read(xml));
        } else if (xml.getEventType() == XMLStreamConstants.PROCESSING_INSTRUCTION) {
          text.append((char) Integer.parseInt(xml.getPIData()));
        } else if (children.isEmpty()) {
          text.append(xml.getText());
        }
      }
      return new Element(name, text.toString(), children);
    }

    boolean mentions(String part) {
      return text.contains(part) || children.stream().anyMatch(child -> child.mentions(part));
    }
  }

  private final Element top;
  private final List<Element> nodes;

  private Plan(Element top) {
    this.top = top;
    nodes = within(top).toList();
  }

  /** Java's limits for XML would count each escaped character of a constant. */
  private static XMLInputFactory parsers() {
    XMLInputFactory parsers = XMLInputFactory.newDefaultFactory();
    for (String limit :
        List.of("maxGeneralEntitySizeLimit", "totalEntitySizeLimit", "maxElementDepth")) {
      parsers.setProperty("jdk.xml." + limit, "0");
    }
    return parsers;
  }

  /** Null if it is not one plan. */
  static @Nullable Plan parse(@Nullable String xml) {
    if (xml == null) {
      return null;
    }
    try {
      String legal =
          NOT_XML.matcher(xml).replaceAll(found -> "<?c " + (int) found.group().charAt(0) + "?>");
      XMLStreamReader reader = PARSERS.createXMLStreamReader(new StringReader(legal));
      reader.nextTag();
      List<Element> queries = Element.read(reader).children;
      Element top = queries.size() == 1 ? field(queries.get(0), "Plan") : ABSENT;
      return top.children.isEmpty() ? null : new Plan(top);
    } catch (XMLStreamException unreadable) {
      return null;
    }
  }

  /** Whether it calls none of these functions. */
  boolean callsNoneOf(Set<String> names) {
    return !names.contains("*") && names.stream().noneMatch(name -> top.mentions(name + "("));
  }

  /** The same for the conditions of its scans of protected tables. */
  boolean scansCallNoneOf(Set<String> names) {
    String conditions =
        nodes.stream()
            .map(node -> text(node, "Filter"))
            .filter(FILTER.asPredicate())
            .collect(Collectors.joining(" "));
    return (conditions.contains("SubPlan") || names.contains("*"))
        ? callsNoneOf(names)
        : names.stream().noneMatch(name -> conditions.contains(name + "("));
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
    return allowsSkipping(top);
  }

  private static boolean allowsSkipping(Element start) {
    return within(start).allMatch(node -> isRowByRow(node) && !padsProtected(node));
  }

  /**
   * For a plan that shows its tickets: whether its result stays the same when any rows are deleted
   * that it does not show. A limit may have an offset, which the caller must rule out.
   */
  boolean isDecidedByItsRows() {
    // The scan of a subquery could show one table's tickets under a second name.
    return !has("Subquery Scan")
        && (isLimited() ? inputs(top).allMatch(Plan::allowsSkipping) : dropsNoMatch(top));
  }

  /** An outer join's padding depends on the rows that it matches, so all of those must come out. */
  private static boolean dropsNoMatch(Element node) {
    if (allowsSkipping(node)) {
      return true;
    }
    List<Element> sides = inputs(node).toList();
    return text(node, "Filter").isEmpty()
        && switch (text(node, "Join-Type")) {
          case "Left" -> dropsNoMatch(sides.get(0)) && allowsSkipping(sides.get(1));
          case "Right" -> allowsSkipping(sides.get(0)) && dropsNoMatch(sides.get(1));
          default -> PASSING_ALL.contains(type(node)) && dropsNoMatch(sides.get(0));
        };
  }

  /**
   * Whether it groups rows that are each made from one row of its only use of a protected table.
   */
  boolean groupsOneUse() {
    return type(top).equals("Aggregate") && text(top, "Filter").isEmpty() && takesOneUse();
  }

  /** Whether it updates such rows. */
  boolean updatesOneUse() {
    return text(top, "Operation").equals("Update") && takesOneUse();
  }

  private boolean takesOneUse() {
    return inputs(top).allMatch(Plan::allowsSkipping)
        && nodes.stream().filter(Plan::opensTable).count() == 1
        && nodes.stream().noneMatch(node -> isSubquery(node) && readsProtected(node));
  }

  boolean isLimited() {
    return type(top).equals("Limit");
  }

  boolean locksRows() {
    return has("LockRows");
  }

  /** Whether it inserts at most one row, and reads or changes no other. */
  boolean insertsOneRow() {
    return nodes.size() == 2
        && text(top, "Operation").equals("Insert")
        && Set.of("", "NOTHING").contains(text(top, "Conflict-Resolution"))
        && type(nodes.get(1)).equals("Result");
  }

  /** The parameter that such an insert gives to a column, from 1, as a text array. */
  @Nullable TicketsParameter insertedParameter(int column) {
    List<String> values = insertsOneRow() ? output(nodes.get(1)) : List.of();
    Matcher given =
        AS_ARRAY.matcher(column > 0 && column <= values.size() ? values.get(column - 1) : "");
    return given.matches()
        ? new TicketsParameter(Integer.parseInt(given.group(1)), given.group().contains("ARRAY"))
        : null;
  }

  private boolean has(String type) {
    return nodes.stream().anyMatch(node -> type(node).equals(type));
  }

  boolean readsProtected() {
    return readsProtected(top);
  }

  boolean writes() {
    return !writeNodes().isEmpty();
  }

  /** Whether it has a list of values, whose expressions a plan does not show. */
  boolean hidesExpressions() {
    return has("Values Scan");
  }

  /** Whether it writes one table, and what that returns goes straight to the client. */
  boolean isOneWrite() {
    return type(top).equals("ModifyTable") && writeNodes().size() == 1;
  }

  /**
   * One use of a table.
   *
   * @param operation such as "Insert", or nothing for a scan
   */
  record Use(String schema, String table, String operation) {}

  List<Use> uses() {
    return nodes.stream()
        .filter(node -> !text(node, "Relation-Name").isEmpty())
        .map(node ->
            new Use(
                text(node, "Schema"),
                text(node, "Relation-Name"),
                type(node).equals("ModifyTable") ? text(node, "Operation") : ""))
        .distinct()
        .toList();
  }

  private List<Element> writeNodes() {
    return nodes.stream().filter(node -> type(node).equals("ModifyTable")).toList();
  }

  /** Whether all that it writes is one protected table, apart from what triggers do. */
  boolean onlyChangesProtected() {
    List<String> targets =
        Stream.concat(Stream.of(top), field(top, "Target-Tables").children.stream())
            .map(target -> text(target, "Alias"))
            .toList();
    return isOneWrite()
        && Set.of("Update", "Delete").contains(text(top, "Operation"))
        && nodes.stream()
            .skip(1)
            .filter(node -> targets.contains(text(node, "Alias")))
            .anyMatch(node -> readsProtected(node));
  }

  /**
   * The expressions that it assigns, in which its parameters are constants, and then the columns
   * that find a row. Null unless it has one update, and no other write that could update.
   */
  @Nullable List<String> assignedExpressions() {
    List<Element> updates =
        writeNodes().stream()
            .filter(node -> !Set.of("Insert", "Delete").contains(text(node, "Operation")))
            .toList();
    return updates.size() == 1 && text(updates.get(0), "Operation").equals("Update")
        ? inputs(updates.get(0)).findFirst().map(Plan::output).orElse(List.of())
        : null;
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
    return within(node).anyMatch(each -> FILTER.matcher(text(each, "Filter")).find());
  }

  private static boolean isSubquery(Element node) {
    return Set.of("InitPlan", "SubPlan").contains(text(node, "Parent-Relationship"));
  }

  /** A node that appends its inputs lists no output of its own. */
  private static List<String> output(Element node) {
    List<String> own = field(node, "Output").children.stream().map(Element::text).toList();
    return own.isEmpty() ? inputs(node).findFirst().map(Plan::output).orElse(own) : own;
  }

  private static Stream<Element> inputs(Element node) {
    return below(node).filter(child -> !isSubquery(child));
  }

  private static Stream<Element> within(Element node) {
    return Stream.concat(Stream.of(node), below(node).flatMap(Plan::within));
  }

  private static Stream<Element> below(Element node) {
    return field(node, "Plans").children.stream();
  }

  private static String type(Element node) {
    return text(node, "Node-Type");
  }

  private static String text(Element node, String name) {
    return field(node, name).text;
  }

  private static Element field(Element node, String name) {
    for (Element child : node.children) {
      if (child.name.equals(name)) {
        return child;
      }
    }
    return ABSENT;
  }
}
