package io.fenceline.blackbox;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.rest.server.RestfulServer;
import ca.uhn.fhir.rest.server.provider.HashMapResourceProvider;
import io.fenceline.client.FencelineClient;
import io.fenceline.fhir.ConsentInterceptor;
import java.nio.file.Path;
import org.apache.catalina.startup.Tomcat;
import org.hl7.fhir.r4.model.Consent;

/** A plain HAPI server for Consents. Arguments: a profile, a host, a port and a work directory. */
public final class ConsentServer {
  private ConsentServer() {}

  public static void main(String[] args) throws Exception {
    FhirContext r4 = FhirContext.forR4();
    var server = new RestfulServer(r4);
    server.registerProvider(new HashMapResourceProvider<>(r4, Consent.class));
    server.registerInterceptor(new ConsentInterceptor(FencelineClient.open(Path.of(args[0]))));
    var tomcat = new Tomcat();
    tomcat.setBaseDir(args[3]);
    tomcat.getConnector().setProperty("address", args[1]);
    tomcat.getConnector().setPort(Integer.parseInt(args[2]));
    Tomcat.addServlet(tomcat.addContext("", null), "fhir", server).addMapping("/*");
    tomcat.start();
    System.out.println("Listening on " + args[2]);
    tomcat.getServer().await();
  }
}
