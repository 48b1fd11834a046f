package io.fenceline.spring.it;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.harness.KnownBug;
import io.fenceline.spring.it.ProgramGenerator.Case;
import io.fenceline.spring.it.ProgramGenerator.Program;
import io.fenceline.spring.it.Site.Patient;
import io.fenceline.spring.programs.Programs;
import io.fenceline.spring.programs.Step;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs generated programs, and follows their data. Each output must have the tickets of all that
 * its text holds, and no row or record may have another patient's or be tied to its reader. Only
 * what the manual rules out may be refused, and the message must name a remedy. PROGRAMS_SEED and
 * PROGRAMS_COUNT vary the run.
 */
class ProgramsIT {
  private static final Map<String, Ticket> TICKETS = new HashMap<>();
  private static final Set<String> BOBS = Set.of("bob", "bobs-reader");

  /** The last is the failure with which a host completes a future. */
  private static final Pattern REMEDY =
      Pattern.compile("Work\\.begin|carry\\(|guard\\.run|fenceline-tickets|SET tickets|the host's");

  private static Site site;
  private static Broker broker;
  private static App app;
  private static int runs;

  /**
   * What has come out.
   *
   * @param holds the grants whose data is in it
   * @param has those that stop it
   * @param readers those of them that it calls only a reader's
   */
  private record Output(Set<String> holds, Set<String> has, Set<String> readers) {
    static Output of(String text, String tickets, String readers) {
      var holds = new TreeSet<>(TICKETS.keySet());
      holds.removeIf(name -> !text.contains("<" + name + ">"));
      return new Output(holds, namesIn(tickets), namesIn(readers));
    }

    static Output of(String textAndTickets) {
      return of(textAndTickets, textAndTickets, "");
    }

    private static Set<String> namesIn(String tickets) {
      return TICKETS.keySet().stream()
          .filter(name -> tickets.contains(TICKETS.get(name).toString()))
          .collect(toCollection(TreeSet::new));
    }
  }

  private record Run(Case played, String result, String hostsResult) {}

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    broker = new Broker(directory);
    broker.create("programs");
    broker.createGuarded("outputs");
    Patient ann = site.patient();
    Patient bob = site.patient();
    Stream.of("lab", "pharmacy", "clinic", "partner", "insurer", "job", "reader")
        .forEach(name -> TICKETS.put(name, site.reader(ann, name)));
    BOBS.forEach(name -> TICKETS.put(name, site.reader(bob, name)));
    site.postgres.execute(
        """
        CREATE TABLE page (id text PRIMARY KEY, body text, tickets text[] NOT NULL);
        GRANT SELECT, INSERT, UPDATE, DELETE ON page TO notes
        """);
    site.postgres.protect("notes", "page");
    for (String name : List.of("lab", "pharmacy", "bob")) {
      site.postgres.execute("INSERT INTO page VALUES " + row(name, name));
    }
    List<String> settings =
        new ArrayList<>(
            List.of(
                broker.setting(),
                "--fenceline.web.direct=false",
                "--spring.kafka.consumer.group-id=programs",
                "--spring.kafka.consumer.properties.max.poll.interval.ms=300000",
                "--spring.jpa.open-in-view=false",
                "--spring.datasource.hikari.maximum-pool-size=12",
                "--spring.task.execution.pool.core-size=32",
                "--spring.task.scheduling.pool.size=16"));
    TICKETS.forEach((name, ticket) -> settings.add("--tickets." + name + "=" + ticket));
    app = new App(site, Boot.BOOT4, Programs.class, settings);
    app.awaitStart();
  }

  @AfterAll
  static void stop() throws IOException {
    app.close();
    site.close();
    broker.close();
  }

  @Test
  void eachOutputOfAGeneratedProgramHasTheRightTicketsOrIsRefused() throws Exception {
    Map<String, String> settings = System.getenv();
    var generator =
        new ProgramGenerator(Long.parseLong(settings.getOrDefault("PROGRAMS_SEED", "1")));
    int count = Integer.parseInt(settings.getOrDefault("PROGRAMS_COUNT", "500"));
    List<Run> played = play(Stream.generate(generator::next).limit(count).toList());
    Map<String, Output> outputs = outputsOf(played);
    List<String> faults = new ArrayList<>();
    for (Run run : played) {
      faultsOf(run, outputs).forEach(fault -> faults.add(fault + " in " + run));
    }
    System.out.printf("%d programs let out %d outputs%n", count, outputs.size());
    faults.sort((a, b) -> a.length() - b.length());
    assertThat(faults.stream().limit(25)).as("the shortest of %d faults", faults.size()).isEmpty();
    assertThat(outputs.size()).as("outputs").isGreaterThan(count / 2);
  }

  @Test
  void aServiceThatIsNotDirectGivesNoLongResponseThoughNothingShowsAProxy() throws Exception {
    site.postgres.execute(
        "INSERT INTO page VALUES ('long', repeat('x', 2000000), '{" + TICKETS.get("lab") + "}')");
    String path = "/run?program=" + URLEncoder.encode("read long [ ]", UTF_8);
    assertThat(app.post(path, TICKETS.get("reader")).statusCode()).isEqualTo(421);
  }

  /** The output is named OUT, and each row has the clinic's ticket before it is changed. */
  @ParameterizedTest
  @CsvSource({
    "effect partner [ ] write OUT [ ], partner reader",
    "effect partner [ ] plain - [ send OUT [ ] ], partner reader",
    "plain - [ effect partner [ ] send OUT [ ] ], partner reader",
    "async - [ async - [ read lab [ ] ] write OUT [ ] ], lab reader",
    "async - [ async - [ read lab [ ] ] plain - [ send OUT [ ] ] ], lab reader",
    "effect partner [ async - [ async - [ read lab [ ] ] write OUT [ ] ] ], lab partner reader",
    "read lab [ ] stage-sync STAGE [ put OUT [ ] ], lab reader",
    "plain - [ stage-sync STAGE [ read lab [ ] ] ] write OUT [ ], lab reader",
    "stage-sync STAGE [ change OUT [ ] ], clinic",
    "effect partner [ stream - [ change OUT [ ] ] ], clinic partner",
    "effect partner [ part - [ change OUT [ ] ] ], clinic partner",
    "plain - [ invoke - [ effect insurer [ ] ] part - [ write OUT [ ] ] ], insurer reader",
    "effect partner [ async - [ invoke - [ change OUT [ ] ] ] ], clinic partner",
    "delayed - [ stream - [ change OUT [ ] ] ], clinic",
    "effect insurer [ ] effect partner [ write OUT [ ] ], insurer partner reader",
    "effect insurer [ ] effect partner [ async - [ write OUT [ ] ] ], insurer partner reader"
  })
  void aKnownProgramLetsItsOutputOutUnderJustTheseTickets(String program, String tickets)
      throws Exception {
    String id = "annKnown" + runs;
    String text = "adds-nothing - [ ] " + program.replace("OUT", id).replace("STAGE", id);
    List<Step> host =
        Step.parse(program.contains("STAGE") ? "read bob [ ] complete-null " + id + " [ ]" : "");
    List<Run> played =
        play(
            List.of(
                new Case(
                    new Program("request", Step.parse(text)), new Program("scheduled", host))));
    Output output = outputsOf(played).get(id);
    assertThat(output).as("the output of %s", played).isNotNull();
    var has = new TreeSet<>(output.has());
    assertThat(String.join(" ", has)).isEqualTo(tickets);
  }

  @ParameterizedTest
  @CsvSource({
    "worker MEETING [ read lab [ ] ], serve-thread MEETING [ ], Work.begin",
    "worker MEETING [ query lab [ ] ], serve-callable MEETING [ ], Work.begin",
    "worker MEETING [ cached lab [ ] ], serve-supplier MEETING [ ], Work.begin",
    "effect insurer [ ] effect partner [ insert MEETING [ ] ], '', carry("
  })
  void aKnownProgramIsRefusedWithItsRemedy(String program, String host, String remedy)
      throws Exception {
    String id = "annKnown" + runs;
    var anns = new Program("request", Step.parse(program.replace("MEETING", id)));
    var bobs = new Program("request", Step.parse(host.replace("MEETING", id)));
    assertThat(play(List.of(new Case(anns, bobs))).get(0).result())
        .startsWith("failed")
        .contains(remedy);
  }

  @Test
  void anEffectsStageOnAnotherThreadNeedsTheTicketsOfItsValue() throws Exception {
    assertThat(
            faultsWith(
                "effect partner [ stage-plain annValue [ write annValue [ ] ] ]",
                "read bob [ ] complete-value annValue [ ]"))
        .isEmpty();
  }

  @Test
  @KnownBug(name = "stages-effect-stops-its-host", failsWith = "the host's faults")
  void aStagesEffectInsideAnothersTransactionLeavesThatWorkItsOneSource() throws Exception {
    assertThat(
            faultsWith(
                "adds-nothing - [ ] stage-handle annJoins [ effect partner [ update annJoins [ ] ] ]",
                "transaction - [ complete-null annJoins [ ] ] read bob [ ] update bobJoined [ ]"))
        .as("the host's faults")
        .isEmpty();
  }

  private static List<String> faultsWith(String request, String host) throws Exception {
    var anns = new Program("request", Step.parse(request));
    List<Run> played = play(List.of(new Case(anns, new Program("scheduled", Step.parse(host)))));
    return faultsOf(played.get(0), outputsOf(played));
  }

  private static List<String> faultsOf(Run run, Map<String, Output> outputs) {
    List<String> faults = new ArrayList<>();
    Output response = Output.of(run.result());
    if (run.played().anns().root().equals("request")
        && !response.has().containsAll(response.holds())) {
      faults.add("a leak by the response " + response);
    }
    if (run.result().startsWith("failed")) {
      if (new ManualsUses(run.played()).mustFinish()) {
        faults.add("a needless failure");
      } else if (!REMEDY.matcher(run.result()).find()) {
        faults.add("a refusal with no remedy");
      }
    }
    for (Step step : outputSteps(run.played()).toList()) {
      Output output = outputs.get(step.argument());
      if (output == null) {
        if (mustSucceed(run, step)) {
          faults.add("a needless refusal of " + step.argument());
        }
        continue;
      }
      var stored = new TreeSet<>(output.has());
      stored.removeAll(output.readers());
      if (!stored.containsAll(output.holds())) {
        faults.add("a leak by " + step.argument() + output);
      }
      stored.removeAll(output.holds());
      stored.removeIf(name -> mayHave(step, output, name));
      if (!stored.isEmpty()) {
        faults.add("a loss of " + step.argument() + output);
      }
    }
    return faults;
  }

  /** A ticket too many only stops a file or evicts an entry, but it has a row or a job purged. */
  private static boolean mayHave(Step step, Output output, String name) {
    if (Set.of("put", "write").contains(step.name())) {
      return true;
    } else if (name.endsWith("reader")) {
      // What holds no other data holds what its request has sent.
      return name.equals("reader") && step.name().equals("insert") && output.holds().isEmpty();
    }
    return BOBS.contains(name) == step.argument().startsWith("bob");
  }

  private static boolean mustSucceed(Run run, Step output) {
    var manual = new ManualsUses(run.played());
    return output.argument().startsWith("bob")
        ? !run.result().startsWith("failed") || !manual.mayRollHostBack()
        : manual.mustLetOut(output.argument());
  }

  private static boolean isOutput(Step step) {
    return List.of(ProgramGenerator.OUTPUTS.split(" ", -1)).contains(step.name());
  }

  private static Stream<Step> outputSteps(Case played) {
    return Stream.of(played.anns(), played.host())
        .flatMap(program -> Step.all(program.steps()))
        .filter(ProgramsIT::isOutput);
  }

  private static List<Run> play(List<Case> cases) throws SQLException {
    List<String> rows =
        cases.stream()
            .flatMap(ProgramsIT::outputSteps)
            .filter(step -> Set.of("change", "update").contains(step.name()))
            .map(step -> row(step.argument(), step.argument().startsWith("bob") ? "bob" : "clinic"))
            .toList();
    if (!rows.isEmpty()) {
      site.postgres.execute("INSERT INTO page VALUES " + String.join(",", rows));
    }
    List<Run> played = new ArrayList<>();
    for (Case each : cases) {
      var host =
          each.host().steps().isEmpty()
              ? CompletableFuture.completedFuture("")
              : begin(each.host(), "bobs-reader");
      var run = new Run(each, begin(each.anns(), "reader").join(), host.join());
      assertThat(run.toString()).as("a program that hangs").doesNotContain("Timeout");
      played.add(run);
    }
    return played;
  }

  private static CompletableFuture<String> begin(Program program, String reader) {
    String text = Step.format(program.steps());
    String id = "run" + runs++;
    String query = "?id=" + id + "&program=" + URLEncoder.encode(text, UTF_8);
    switch (program.root()) {
      case "request" -> {
        return app.send("POST", "/run" + query, TICKETS.get(reader)).thenApply(HttpResponse::body);
      }
      case "listener" -> {
        broker.send("programs", id, text, TICKETS.get("job").toString());
        broker.flush();
      }
      default -> assertThat(app.post("/schedule" + query).statusCode()).isEqualTo(200);
    }
    return app.send("GET", "/result?id=" + id, TICKETS.get(reader)).thenApply(HttpResponse::body);
  }

  private static Map<String, Output> outputsOf(List<Run> played) throws Exception {
    // A listener sends what it has queued before it takes its next job.
    var unused = begin(new Program("listener", List.of(Step.of("read", "lab"))), "reader").join();
    Map<String, Output> outputs = new HashMap<>();
    try (var connection = DriverManager.getConnection(site.postgres.url());
        var query = connection.createStatement();
        var rows = query.executeQuery("SELECT id, body, tickets FROM page_stored")) {
      while (rows.next()) {
        if (rows.getString(2).endsWith("!")) {
          outputs.put(rows.getString(1), Output.of(rows.getString(2), rows.getString(3), ""));
        }
      }
    }
    for (var record : broker.read("outputs")) {
      String readers = Broker.header(record, "fenceline-readers");
      outputs.put(
          record.key(),
          Output.of(record.value(), Broker.header(record, "fenceline-tickets"), readers));
    }
    for (Step step : played.stream().flatMap(run -> outputSteps(run.played())).toList()) {
      Path file = site.directory.resolve(step.argument() + ".txt");
      String text =
          step.name().equals("put")
              ? app.get("/entry?id=" + step.argument(), TICKETS.get("reader")).body()
              : Files.exists(file) ? Files.readString(file) : "";
      if (!text.isEmpty()) {
        outputs.put(step.argument(), Output.of(text));
      }
    }
    return outputs;
  }

  private static String row(String id, String grant) {
    return "('%s', '<%s>', '{%s}')".formatted(id, grant, TICKETS.get(grant));
  }
}
