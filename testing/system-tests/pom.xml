<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.viewstamp</groupId>
    <artifactId>viewstamp-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>viewstamp-system-tests</artifactId>
  <description>Tests of the product that need real processes</description>

  <dependencies>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-harness</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-benchmarks</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.etcd</groupId>
      <artifactId>jetcd-core</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
