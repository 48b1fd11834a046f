package io.fenceline.fhir.jpa;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.interceptor.api.IInterceptorService;
import ca.uhn.fhir.jpa.api.dao.DaoRegistry;
import ca.uhn.fhir.jpa.api.dao.IFhirResourceDao;
import ca.uhn.fhir.jpa.api.dao.IFhirSystemDao;
import ca.uhn.fhir.rest.api.server.SystemRequestDetails;
import ca.uhn.fhir.rest.server.exceptions.BaseServerResponseException;
import io.fenceline.api.ApiWithoutHolds;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Targets;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.FreePorts;
import io.fenceline.testkit.DocExamples;
import io.fenceline.testkit.TestCluster;
import jakarta.persistence.EntityManagerFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.hl7.fhir.r4.model.Bundle;
import org.hl7.fhir.r4.model.Bundle.HTTPVerb;
import org.hl7.fhir.r4.model.Consent;
import org.hl7.fhir.r4.model.Consent.ConsentState;
import org.hl7.fhir.r4.model.DateTimeType;
import org.hl7.fhir.r4.model.IdType;
import org.hl7.fhir.r4.model.Organization;
import org.hl7.fhir.r4.model.Patient;
import org.hl7.fhir.r4.model.Reference;
import org.hl7.fhir.r4.model.Resource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;

/** A log, HAPI's JPA storage, and a new patient for each test. */
abstract class OnJpaStorage {
  static final String APP = "Organization/diary";

  /** The tag of a class whose log takes no holds, as before its fleet is declared upgraded. */
  static final String WITHOUT_HOLDS = "without-holds";

  static TestCluster cluster;
  static Path profileFile;
  static AutoCloseable secondApi = () -> {};
  static FaultProxy proxy;
  static FencelineClient client;
  static AnnotationConfigApplicationContext hapi;
  static DaoRegistry daos;
  static IFhirResourceDao<Consent> consents;
  static IInterceptorService interceptors;
  static EntityManagerFactory database;

  final String patient = "p" + UUID.randomUUID();

  @BeforeAll
  static void start(@TempDir Path directory, TestInfo test) throws Exception {
    cluster = new TestCluster(directory, 1);
    profileFile = directory.resolve("cluster/client.json");
    int port = Integer.parseInt(cluster.profile().nodes().get(0).replaceAll(".*:", ""));
    if (test.getTags().contains(WITHOUT_HOLDS)) {
      port = FreePorts.one();
      secondApi = ApiWithoutHolds.start(cluster.nodes().get(0), cluster.server("n1"), port);
    }
    proxy = new FaultProxy(port);
    client =
        FencelineClient.open(
            cluster
                .profile()
                .withNodes(List.of("127.0.0.1:" + proxy.port()))
                .withPatience(Duration.ofSeconds(5)));
    hapi = new AnnotationConfigApplicationContext(JpaStorage.class);
    daos = hapi.getBean(DaoRegistry.class);
    consents = daos.getResourceDao(Consent.class);
    interceptors = hapi.getBean(IInterceptorService.class);
    database = hapi.getBean(EntityManagerFactory.class);
    Organization diary = new Organization();
    diary.addIdentifier().setSystem("urn:apps").setValue("d");
    put(diary.setId(APP));
  }

  @AfterAll
  static void stop() throws Exception {
    hapi.close();
    client.close();
    proxy.close();
    secondApi.close();
    secondApi = () -> {};
    cluster.close();
  }

  @BeforeEach
  void storePatient() {
    Patient resource = new Patient();
    resource.addIdentifier().setSystem("urn:mrn").setValue(patient);
    put(resource.setId(patient));
  }

  Consent permit(String name, String app) {
    Consent consent = manuals();
    consent.setId(id(name));
    consent.getPatient().setReference("Patient/" + patient);
    consent.getProvision().getActorFirstRep().setReference(new Reference(app));
    return consent;
  }

  private static Consent manuals() {
    try {
      String json = DocExamples.blocks(Path.of("../../../docs/fhir.md"), "json").get(0);
      return hapi.getBean(FhirContext.class).newJsonParser().parseResource(Consent.class, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Consent withdrawal(String name) {
    return permit(name, APP).setStatus(ConsentState.INACTIVE);
  }

  Consent denial(String name, String app) {
    Consent consent = permit(name, app);
    consent
        .getProvision()
        .setType(Consent.ConsentProvisionType.DENY)
        .setPeriod(null)
        .setClass_(null);
    return consent;
  }

  IdType id(String name) {
    return new IdType("Consent", name + patient);
  }

  static Bundle add(Bundle bundle, Resource resource) {
    String url = resource.fhirType() + "/" + resource.getIdPart();
    bundle.addEntry().setResource(resource).getRequest().setMethod(HTTPVerb.PUT).setUrl(url);
    return bundle;
  }

  /** Goes through text, as a request does, since the parser links references within a Bundle. */
  static Bundle commit(Bundle bundle) {
    var json = hapi.getBean(FhirContext.class).newJsonParser();
    String text = json.encodeResourceToString(bundle.setType(Bundle.BundleType.TRANSACTION));
    @SuppressWarnings("unchecked")
    IFhirSystemDao<Bundle, ?> system = daos.getSystemDao();
    return system.transaction(new SystemRequestDetails(), json.parseResource(Bundle.class, text));
  }

  static void put(Resource resource) {
    daos.getResourceDao(resource).update(resource, new SystemRequestDetails());
  }

  static void assertRefused(int status, ThrowingCallable write) {
    assertThatThrownBy(write)
        .isInstanceOfSatisfying(
            BaseServerResponseException.class,
            refusal ->
                assertThat(refusal.getStatusCode()).as(refusal.getMessage()).isEqualTo(status));
  }

  GrantState state() {
    return await(cluster.client().lookUp(Targets.grant(patient, APP, "patient/Observation.read")));
  }

  /** A held grant is marked, so that it passes neither for a usable one nor for one that ended. */
  List<String> liveApps() {
    return await(cluster.client().grantsOf(Targets.patient(patient))).stream()
        .filter(ListedGrant::live)
        .map(grant -> grant.target().app() + (grant.hold() == null ? "" : " (held)"))
        .toList();
  }

  GrantState grantByOtherMeans(@Nullable Instant ends) {
    var grant = Targets.grant(patient, APP, "patient/Observation.read");
    return await(cluster.client().grantState(new Grant(grant, state().epoch()).until(ends)));
  }

  static DateTimeType time(Instant time) {
    return new DateTimeType(time.toString());
  }
}
