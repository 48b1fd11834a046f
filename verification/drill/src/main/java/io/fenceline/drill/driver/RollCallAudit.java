package io.fenceline.drill.driver;

import static io.fenceline.client.FencelineClient.await;
import static java.util.stream.Collectors.groupingBy;

import io.fenceline.checker.IdSet;
import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.workload.Names;
import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Member;
import io.fenceline.receipt.RollCall;
import io.fenceline.receipt.Seal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns the roll calls that were heard into lines of the history, with the silent ones' names. */
record RollCallAudit(FencelineClient client, Recorder recorder) {

  /** One fetch for each run of revokes of which a roll call says the same. */
  List<Runnable> fetches(List<RollCalls.Heard> calls, List<Request> requests) {
    NavigableMap<Long, Request> complete = new TreeMap<>();
    requests.stream()
        .filter(request -> request.completedAt != 0)
        .forEach(request -> complete.put(request.position(), request));
    List<Runnable> fetches = new ArrayList<>();
    for (RollCalls.Heard call : calls) {
      RollCall.Statement statement = call.statement();
      complete.subMap(statement.first(), true, statement.last(), true).values().stream()
          .collect(groupingBy(request -> likeness(statement, request)))
          .values()
          .forEach(alike -> fetches.add(() -> record(call, alike)));
    }
    return fetches;
  }

  private static List<Long> likeness(RollCall.Statement statement, Request request) {
    long fences = statement.silent().stream().filter(f -> request.position() > f.after()).count();
    return List.of(request.registryVersion, fences);
  }

  private void record(RollCalls.Heard heard, List<Request> alike) {
    Request first = alike.getFirst();
    RollCall call = await(client.rollCall(first.position()));
    List<Member> silent =
        call.counts().silent() == call.silent().size()
            ? call.silent().stream().map(component -> component.member()).toList()
            : silentMembers(call, first);
    IdSet names = numbers(silent);
    Map<Integer, Cause> causes = causes(call);
    recorder.buffer(
        new Line.RollCall(
            heard.at(),
            first.position(),
            alike.getLast().position(),
            call.counts().confirmed(),
            names,
            numbers(silent.stream().filter(m -> isGone(causes.get(m.number()))).toList()),
            silent.size() - names.size(),
            call.statement().equals(heard.statement()) ? "" : "changed after it was made"));
  }

  private List<Member> silentMembers(RollCall call, Request request) {
    Map<Integer, Cause> causes = causes(call);
    List<Integer> tables = call.statement().silentTables();
    return await(client.registry(request.registryVersion)).components().stream()
        .filter(member -> causes.containsKey(member.number()) || tables.contains(member.table()))
        .toList();
  }

  private static Map<Integer, Cause> causes(RollCall call) {
    Map<Integer, Cause> causes = new HashMap<>();
    for (Seal.Fence fence : call.statement().silent()) {
      if (call.id() > fence.after()) {
        causes.put(fence.component(), fence.cause());
      }
    }
    return causes;
  }

  private static boolean isGone(@Nullable Cause cause) {
    return cause == Cause.EXITED || cause == Cause.RELEASED;
  }

  private static IdSet numbers(List<Member> members) {
    return IdSet.of(members.stream().mapToInt(member -> Names.componentNumber(member.name())));
  }
}
