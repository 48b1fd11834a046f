--liquibase formatted sql

--changeset clinic:connect
SELECT count(*) FROM visit;
