package io.fenceline.client;

import java.util.List;

/**
 * What a host gets for its join token.
 *
 * @param certificates the host's and then the issuing node's, in DER and then base64
 * @param logs where its agent reaches the log's nodes
 */
public record Enrolment(String certificates, List<String> logs) {}
