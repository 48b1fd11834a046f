package io.fenceline.cli.common;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.VerificationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a failure into one message and an exit status. Only a bug shows a stack trace. */
public final class Failures {
  private record Failure(String error, int exit) {}

  private Failures() {}

  public static int ofUsage(ParameterException failure, String[] args) {
    CommandLine command = failure.getCommandLine();
    int status = report(command, List.of(args), Exit.BAD_INPUT, "" + failure.getMessage());
    if (failure.getMessage() != null && failure.getMessage().startsWith("Missing required sub")) {
      command.usage(command.getErr());
    } else {
      UnmatchedArgumentException.printSuggestions(failure, command.getErr());
      command.getErr().println("Try '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return status;
  }

  public static int ofCommand(Exception thrown, CommandLine command, ParseResult parsed)
      throws Exception {
    Exception failure =
        thrown instanceof UncheckedIOException io ? requireNonNull(io.getCause()) : thrown;
    Exit exit =
        switch (failure) {
          case FencelineException refusal -> exitOf(refusal.problem());
          case VerificationException _, IllegalStateException _ -> Exit.REFUSED;
          case IllegalArgumentException _, IOException _ -> Exit.BAD_INPUT;
          default -> throw thrown;
        };
    return report(command, parsed.originalArgs(), exit, describe(failure));
  }

  private static Exit exitOf(Problem problem) {
    if (problem.is(Problem.Kind.UNAVAILABLE) || problem.is(Problem.Kind.INTERNAL)) {
      return Exit.NO_ANSWER;
    }
    return problem.is(Problem.Kind.INVALID) ? Exit.BAD_INPUT : Exit.REFUSED;
  }

  /** The JDK's commonest file errors have only the file's name for a message. */
  private static String describe(Exception failure) {
    return switch (failure) {
      case NoSuchFileException e when e.getReason() == null -> e.getFile() + " does not exist";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e when e.getReason() == null ->
          e.getFile() + " exists already, and is left as it is";
      default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
    };
  }

  private static int report(CommandLine command, List<String> args, Exit exit, String message) {
    String safe = message.lines().map(Printable::of).collect(Collectors.joining("\n"));
    command.getErr().println("fenceline: " + safe);
    if (args.contains("--json")) {
      byte[] json = ApiProtocol.encode(new Failure(message, exit.status));
      command.getOut().println(new String(json, StandardCharsets.UTF_8));
    }
    return exit.status;
  }
}
