<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.gtflow</groupId>
    <artifactId>gtflow-parent</artifactId>
    <version>0.2.0</version>
  </parent>

  <artifactId>gtflow-bench</artifactId>
  <description>Fleet generator, checker and benchmarks.</description>

  <properties>
    <forkCount>${test.processForkCount}</forkCount>
    <argLine>${test.processArgLine}</argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.gtflow</groupId>
      <artifactId>gtflow-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.gtflow</groupId>
      <artifactId>gtflow-simulator</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
