package dev.gtflow.cli;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.protocol.admin.Ages;
import dev.gtflow.protocol.admin.TokenMessages.TokenSummary;
import dev.gtflow.protocol.auth.TokenScope;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.auth.TokenScope.Grant;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that manage scoped tokens. */
@Command(
    name = "token",
    description = "Creates, lists and revokes tokens that allow only certain uses of certain jobs.",
    synopsisSubcommandLabel = "COMMAND")
final class TokenCommand {
  @Spec private CommandSpec command;

  /** What a new token allows, and for how long. */
  static final class Limits {
    @Option(names = "--produce", paramLabel = "JOB/SOURCE", description = "Allows sending to it.")
    private List<String> sources = new ArrayList<>();

    @Option(names = "--read", paramLabel = "JOB/SINK", description = "Allows reading it.")
    private List<String> sinks = new ArrayList<>();

    @Option(
        names = "--read-state",
        paramLabel = "JOB/STAGE",
        description = "Allows reading its state.")
    private List<String> stages = new ArrayList<>();

    @Option(
        names = "--manage",
        paramLabel = "JOB",
        description = "Allows every use of the job, including deploying code under its name.")
    private List<String> jobs = new ArrayList<>();

    @Option(
        names = "--producer-prefix",
        paramLabel = "TEXT",
        description = "Allows only producer ids that start with this.")
    private String producerPrefix = "";

    @Option(
        names = "--event-time-producer",
        paramLabel = "NAME",
        description = "Allows only lines and marks with this producer name, the source's key.")
    private List<String> eventTimeProducers = new ArrayList<>();

    @Option(
        names = "--expires-in",
        paramLabel = "AGE",
        description = "Such as 15m, 12h, 30d or 4y. Default: never.")
    private @Nullable String lifetime;
  }

  @Command(name = "create", description = "Prints a new token. It cannot be shown again.")
  void createToken(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin Limits limits,
      @Mixin ClientOptions client)
      throws IOException {
    List<Grant> grants = new ArrayList<>();
    limits.sources.forEach(path -> grants.add(parseGrant(Access.PRODUCE, path)));
    limits.sinks.forEach(path -> grants.add(parseGrant(Access.READ, path)));
    limits.stages.forEach(path -> grants.add(parseGrant(Access.READ_STATE, path)));
    limits.jobs.forEach(job -> grants.add(new Grant(Access.MANAGE, job, "")));
    if (grants.isEmpty()) {
      throw createUsageError("a token needs --produce, --read, --read-state or --manage");
    }
    TokenScope scope = new TokenScope(grants, limits.producerPrefix, limits.eventTimeProducers);
    Optional<Duration> lifetime = Optional.ofNullable(limits.lifetime).map(this::parseLifetime);
    String token =
        client.callAdmin(admin -> admin.getTokenClient().createToken(name, scope, lifetime));
    command.commandLine().getOut().println(token);
  }

  @Command(name = "revoke", description = "Deletes a token, and ends its connections within 5 s.")
  void revokeToken(@Parameters(paramLabel = "NAME") String name, @Mixin ClientOptions client)
      throws IOException {
    client.callAdmin(admin -> admin.getTokenClient().revokeToken(name));
    command.commandLine().getErr().println("Token " + name + " is revoked.");
  }

  @Command(name = "list", description = "Prints each token's name, expiry and scope on a line.")
  void listTokens(@Mixin ClientOptions client) throws IOException {
    PrintWriter output = command.commandLine().getOut();
    for (TokenSummary token : client.callAdmin(admin -> admin.getTokenClient().listTokens())) {
      String expiry =
          token
              .expiryMillis()
              .map(
                  time -> (token.hasExpired() ? "expired " : "until ") + Instant.ofEpochMilli(time))
              .orElse("no expiry");
      output.println(String.join("\t", token.id().name(), expiry, formatScope(token.scope())));
    }
  }

  private static String formatScope(TokenScope scope) {
    StringJoiner options = new StringJoiner(" ");
    for (Grant grant : scope.grants()) {
      options.add(getOptionName(grant.access()));
      options.add(grant.jobName() + (grant.target().isEmpty() ? "" : "/" + grant.target()));
    }
    if (!scope.producerPrefix().isEmpty()) {
      options.add("--producer-prefix " + scope.producerPrefix());
    }
    scope.eventTimeProducers().forEach(name -> options.add("--event-time-producer " + name));
    return options.toString();
  }

  private static String getOptionName(Access access) {
    return "--" + access.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private Grant parseGrant(Access access, String path) {
    int separator = path.indexOf('/');
    if (separator <= 0 || separator == path.length() - 1) {
      throw createUsageError(
          getOptionName(access) + " needs a job and a name after a slash, got \"" + path + "\"");
    }
    return new Grant(access, path.substring(0, separator), path.substring(separator + 1));
  }

  private Duration parseLifetime(String text) {
    return Ages.parseAge(text)
        .orElseThrow(
            () -> createUsageError("\"" + text + "\" is not an age such as 15m, 12h, 30d or 4y"));
  }

  private ParameterException createUsageError(String message) {
    return new ParameterException(command.commandLine(), message);
  }
}
