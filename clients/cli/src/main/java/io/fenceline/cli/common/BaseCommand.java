package io.fenceline.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ApiProtocol;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command. Its result goes to standard output, and anything else to standard error. */
public abstract class BaseCommand implements Callable<Integer> {
  @SuppressWarnings("NullAway.Init")
  @Spec
  protected CommandSpec spec;

  @Option(names = "--json", order = 99, description = "Print the result as JSON, on one line.")
  protected boolean json;

  protected abstract Exit run() throws Exception;

  @Override
  public Integer call() throws Exception {
    return run().status;
  }

  protected final void print(Object result, Supplier<String> asText) {
    String text =
        json ? new String(ApiProtocol.encode(result), UTF_8) : asText.get().stripTrailing();
    spec.commandLine().getOut().println(text);
  }

  protected final void note(Object text) {
    spec.commandLine().getErr().println(text);
  }
}
