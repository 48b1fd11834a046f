import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.interceptor.api.*;
import ca.uhn.fhir.rest.annotation.*;
import ca.uhn.fhir.rest.api.MethodOutcome;
import ca.uhn.fhir.rest.api.server.RequestDetails;
import ca.uhn.fhir.rest.api.server.storage.TransactionDetails;
import ca.uhn.fhir.rest.server.*;
import ca.uhn.fhir.rest.server.exceptions.*;
import ca.uhn.fhir.rest.server.provider.HashMapResourceProvider;
import ca.uhn.fhir.rest.server.servlet.ServletRequestDetails;
import io.fenceline.client.FencelineClient;
import io.fenceline.fhir.ConsentInterceptor;
import java.nio.file.*;
import org.apache.catalina.startup.Tomcat;
import org.hl7.fhir.instance.model.api.IBaseResource;
import org.hl7.fhir.r4.model.Consent;
import org.hl7.fhir.r4.model.IdType;

/** A plain HAPI server. Arguments: a profile, a port, and a folder for the Consents or else "hapi" for HAPI's own provider. */
public class Plain {
  static final FhirContext R4 = FhirContext.forR4();
  /** One file for each Consent. The header Store says how the disk behaves: slow:MILLIS, fail, fail-after, die or die-after. */
  public static class Folder implements IResourceProvider {
    final Path dir;
    Folder(Path d) { dir = d; }
    public Class<Consent> getResourceType() { return Consent.class; }
    Consent find(String id) {
      try { return R4.newJsonParser().parseResource(Consent.class, Files.readString(dir.resolve(id))); }
      catch (NoSuchFileException e) { return null; } catch (java.io.IOException e) { throw new InternalErrorException(e); }
    }
    @Read public Consent read(@IdParam IdType id) { Consent c = find(id.getIdPart()); if (c == null) throw new ResourceNotFoundException(id); return c; }
    @Update public MethodOutcome update(@IdParam IdType id, @ResourceParam Consent c, RequestDetails r) throws Exception {
      Consent old = find(id.getIdPart());
      write(id.getIdPart(), c, r, old == null ? "CREATED" : "UPDATED", old == null ? new Consent[] {c} : new Consent[] {old, c});
      return new MethodOutcome(id, old == null);
    }
    @Delete public MethodOutcome delete(@IdParam IdType id, RequestDetails r) throws Exception { write(id.getIdPart(), null, r, "DELETED", read(id)); return new MethodOutcome(id); }
    void write(String id, Consent c, RequestDetails r, String kind, Consent... both) throws Exception {
      boolean between = "between".equals(r.getHeader("Order"));  // Otherwise it stores after both hooks, as HAPI's own provider does.
      hook("PRESTORAGE", kind, r, both);
      if (between) store(id, c, r);
      hook("PRECOMMIT", kind, r, both);
      if (!between) store(id, c, r);
    }
    void store(String id, Consent c, RequestDetails r) throws Exception {
      String how = String.valueOf(r.getHeader("Store"));
      if (how.startsWith("slow:")) Thread.sleep(Long.parseLong(how.substring(5)));
      if (how.equals("fail")) throw new InternalErrorException("the store failed");
      if (how.equals("die")) Runtime.getRuntime().halt(9);
      if (c == null) Files.deleteIfExists(dir.resolve(id));
      else Files.move(Files.writeString(Files.createTempFile(dir, ".", ""), R4.newJsonParser().encodeResourceToString(c)), dir.resolve(id), StandardCopyOption.ATOMIC_MOVE);
      if (how.startsWith("slow-after:")) Thread.sleep(Long.parseLong(how.substring(11)));
      if (how.equals("fail-after")) throw new InternalErrorException("the store's answer was lost");
      if (how.equals("die-after")) Runtime.getRuntime().halt(9);
    }
    void hook(String when, String kind, RequestDetails r, Consent... both) {
      HookParams p = new HookParams();
      for (Consent c : both) p.add(IBaseResource.class, c);
      p.add(RequestDetails.class, r).addIfMatchesType(ServletRequestDetails.class, r).add(TransactionDetails.class, new TransactionDetails());
      Pointcut at = Pointcut.valueOf("STORAGE_" + when + "_RESOURCE_" + kind);
      if (when.equals("PRECOMMIT")) p.add(ca.uhn.fhir.rest.api.InterceptorInvocationTimingEnum.class, ca.uhn.fhir.rest.api.InterceptorInvocationTimingEnum.ACTIVE);
      else if (at.getParameterTypes().stream().anyMatch(t -> t.endsWith("RequestPartitionId"))) p.add(ca.uhn.fhir.interceptor.model.RequestPartitionId.class, null);
      r.getInterceptorBroadcaster().callHooks(at, p);
    }
  }
  public static void main(String[] a) throws Exception {
    var server = new RestfulServer(R4);
    server.registerProvider(a[2].equals("hapi") ? new HashMapResourceProvider<>(R4, Consent.class) : new Folder(Files.createDirectories(Path.of(a[2]))));
    server.registerInterceptor(new ConsentInterceptor(FencelineClient.open(Path.of(a[0]))));
    var tomcat = new Tomcat();
    tomcat.setBaseDir("tomcat" + a[1]);
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    tomcat.getConnector().setPort(Integer.parseInt(a[1]));
    var servlet = Tomcat.addServlet(tomcat.addContext("", null), "fhir", server); servlet.addMapping("/*"); servlet.setLoadOnStartup(1);
    tomcat.start();
    tomcat.getServer().await();
  }
}
