<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.gtflow</groupId>
    <artifactId>gtflow-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>gtflow-connector-tests</artifactId>
  <description>Tests the connectors against real servers. Apart, so that other builds need no broker.</description>

  <properties>
    <forkCount>${test.processForkCount}</forkCount>
    <argLine>${test.processArgLine}</argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.gtflow</groupId>
      <artifactId>gtflow-connector-iceberg</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.gtflow</groupId>
      <artifactId>gtflow-connector-kafka</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.gtflow</groupId>
      <artifactId>gtflow-connector-postgresql</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.gtflow</groupId>
      <artifactId>gtflow-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.gtflow</groupId>
      <artifactId>gtflow-example-fleet</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.gtflow</groupId>
      <artifactId>gtflow-example-invoicing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.gtflow</groupId>
      <artifactId>gtflow-example-word-count</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <version>4.4.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.gtflow</groupId>
      <artifactId>gtflow-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
