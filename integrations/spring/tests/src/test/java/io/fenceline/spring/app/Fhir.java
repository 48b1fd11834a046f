package io.fenceline.spring.app;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.rest.annotation.RequiredParam;
import ca.uhn.fhir.rest.annotation.Search;
import ca.uhn.fhir.rest.param.ReferenceParam;
import ca.uhn.fhir.rest.server.IResourceProvider;
import ca.uhn.fhir.rest.server.RestfulServer;
import java.util.List;
import org.hl7.fhir.r4.model.Observation;
import org.hl7.fhir.r4.model.StringType;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.web.servlet.ServletRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** A HAPI FHIR server over the notes. Nothing in it knows of Fenceline. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnProperty("fhir")
public class Fhir {
  public static class Observations implements IResourceProvider {
    private final Notes notes;

    Observations(Notes notes) {
      this.notes = notes;
    }

    @Override
    public Class<Observation> getResourceType() {
      return Observation.class;
    }

    @Search
    public List<Observation> search(@RequiredParam(name = "patient") ReferenceParam patient) {
      return notes.findByPatientOrderById(patient.getIdPart()).stream().map(Fhir::of).toList();
    }
  }

  @Bean
  ServletRegistrationBean<RestfulServer> fhirServer(Notes notes) {
    RestfulServer server = new RestfulServer(FhirContext.forR4());
    server.registerProvider(new Observations(notes));
    return new ServletRegistrationBean<>(server, "/fhir/*");
  }

  private static Observation of(Note note) {
    Observation observation = new Observation().setValue(new StringType(note.body));
    observation.setId(note.id);
    return observation;
  }
}
