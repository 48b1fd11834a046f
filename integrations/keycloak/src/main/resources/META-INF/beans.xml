<?xml version="1.0" encoding="UTF-8"?>
<!-- Keycloak looks for filters, such as ConsentAnswers, only in a jar that has this file. -->
<beans xmlns="https://jakarta.ee/xml/ns/jakartaee" bean-discovery-mode="annotated"/>
