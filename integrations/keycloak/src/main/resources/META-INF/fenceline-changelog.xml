<?xml version="1.0" encoding="UTF-8"?>
<databaseChangeLog xmlns="http://www.liquibase.org/xml/ns/dbchangelog"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://www.liquibase.org/xml/ns/dbchangelog http://www.liquibase.org/xml/ns/dbchangelog/dbchangelog-3.1.xsd">
  <changeSet author="fenceline" id="1">
    <createTable tableName="FENCELINE_GRANT">
      <column name="ID" type="VARCHAR(36)"><constraints primaryKey="true" primaryKeyName="PK_FENCELINE_GRANT" nullable="false"/></column>
      <column name="REALM_ID" type="VARCHAR(36)"><constraints nullable="false"/></column>
      <column name="USER_ID" type="VARCHAR(36)"><constraints nullable="false"/></column>
      <column name="CLIENT_ID" type="VARCHAR(255)"><constraints nullable="false"/></column>
      <column name="SCOPE_ID" type="VARCHAR(255)"/>
      <column name="PATIENT" type="VARCHAR(255)"><constraints nullable="false"/></column>
      <column name="APP" type="VARCHAR(255)"><constraints nullable="false"/></column>
      <column name="SCOPE_NAME" type="VARCHAR(255)"/>
      <column name="TICKET" type="VARCHAR(255)"/>
      <column name="WITHDRAWN" type="BOOLEAN"><constraints nullable="false"/></column>
    </createTable>
    <createIndex tableName="FENCELINE_GRANT" indexName="IDX_FENCELINE_GRANT_CONSENT">
      <column name="USER_ID"/>
      <column name="CLIENT_ID"/>
    </createIndex>
    <createIndex tableName="FENCELINE_GRANT" indexName="IDX_FENCELINE_GRANT_WITHDRAWN">
      <column name="WITHDRAWN"/>
      <column name="PATIENT"/>
    </createIndex>
  </changeSet>
  <changeSet author="fenceline" id="2">
    <createTable tableName="FENCELINE_IMPORT">
      <column name="ID" type="VARCHAR(36)"><constraints primaryKey="true" primaryKeyName="PK_FENCELINE_IMPORT" nullable="false"/></column>
      <column name="TICKET" type="VARCHAR(255)"><constraints nullable="false"/></column>
    </createTable>
  </changeSet>
  <changeSet author="fenceline" id="3">
    <createTable tableName="FENCELINE_HOLD">
      <column name="ID" type="VARCHAR(36)"><constraints primaryKey="true" primaryKeyName="PK_FENCELINE_HOLD" nullable="false"/></column>
      <column name="CAUSE" type="VARCHAR(36)"><constraints nullable="false"/></column>
      <column name="USER_ID" type="VARCHAR(36)"><constraints nullable="false"/></column>
      <column name="PATIENT" type="VARCHAR(255)"><constraints nullable="false"/></column>
      <column name="APP" type="VARCHAR(255)"><constraints nullable="false"/></column>
      <column name="SCOPE_NAME" type="VARCHAR(255)"><constraints nullable="false"/></column>
      <column name="GRANT_EPOCH" type="INT"><constraints nullable="false"/></column>
      <column name="HOLD_ID" type="BIGINT"><constraints nullable="false"/></column>
    </createTable>
    <createIndex tableName="FENCELINE_HOLD" indexName="IDX_FENCELINE_HOLD_CAUSE">
      <column name="CAUSE"/>
      <column name="USER_ID"/>
    </createIndex>
  </changeSet>
  <changeSet author="fenceline" id="4">
    <createTable tableName="FENCELINE_LOST">
      <column name="ID" type="VARCHAR(36)"><constraints primaryKey="true" primaryKeyName="PK_FENCELINE_LOST" nullable="false"/></column>
      <column name="REALM_ID" type="VARCHAR(36)"><constraints nullable="false"/></column>
      <column name="USER_ID" type="VARCHAR(36)"><constraints nullable="false"/></column>
      <column name="CLIENT_ID" type="VARCHAR(255)"><constraints nullable="false"/></column>
      <column name="SCOPE_ID" type="VARCHAR(255)"/>
      <column name="PATIENT" type="VARCHAR(255)"><constraints nullable="false"/></column>
      <column name="APP" type="VARCHAR(255)"><constraints nullable="false"/></column>
      <column name="SCOPE_NAME" type="VARCHAR(255)"/>
      <column name="TICKET" type="VARCHAR(255)"/>
      <column name="HELD" type="BOOLEAN"><constraints nullable="false"/></column>
    </createTable>
    <createIndex tableName="FENCELINE_LOST" indexName="IDX_FENCELINE_LOST_USER">
      <column name="USER_ID"/>
    </createIndex>
    <createIndex tableName="FENCELINE_LOST" indexName="IDX_FENCELINE_LOST_PATIENT">
      <column name="PATIENT"/>
    </createIndex>
    <createIndex tableName="FENCELINE_LOST" indexName="IDX_FENCELINE_LOST_HELD">
      <column name="HELD"/>
      <column name="ID"/>
    </createIndex>
  </changeSet>
</databaseChangeLog>
