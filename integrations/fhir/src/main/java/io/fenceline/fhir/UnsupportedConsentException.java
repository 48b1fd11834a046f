package io.fenceline.fhir;

/** A Consent says something that grants and revokes cannot. The message quotes no value. */
final class UnsupportedConsentException extends IllegalArgumentException {
  /**
   * Names what cannot be represented.
   *
   * @param element its path, such as {@code Consent.provision.purpose}
   */
  UnsupportedConsentException(String element, String why) {
    super(element + " " + why);
  }
}
