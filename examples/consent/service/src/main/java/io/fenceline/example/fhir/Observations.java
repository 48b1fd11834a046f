package io.fenceline.example.fhir;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.parser.IParser;
import ca.uhn.fhir.rest.annotation.Search;
import ca.uhn.fhir.rest.server.IResourceProvider;
import java.util.List;
import org.hl7.fhir.r4.model.Observation;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.security.core.context.SecurityContextHolder;
import org.springframework.security.oauth2.jwt.Jwt;
import org.springframework.stereotype.Component;

/** Serves the observations of the token's patient, and of no other. */
@Component
public class Observations implements IResourceProvider {
  private final JdbcClient database;

  Observations(JdbcClient database) {
    this.database = database;
  }

  @Override
  public Class<Observation> getResourceType() {
    return Observation.class;
  }

  @Search
  public List<Observation> search() {
    Jwt token = (Jwt) SecurityContextHolder.getContext().getAuthentication().getPrincipal();
    IParser json = FhirContext.forR4Cached().newJsonParser();
    return database
        .sql("SELECT resource, tickets FROM observations WHERE patient = ? ORDER BY id")
        .param(token.getClaimAsString("patient"))
        .query((row, index) -> json.parseResource(Observation.class, row.getString("resource")))
        .list();
  }
}
