<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.viewstamp</groupId>
    <artifactId>viewstamp-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>viewstamp-monitoring</artifactId>
  <description>The HTTP listener: metrics, probes and the status page</description>

  <dependencies>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-instrumentation-jvm</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-test-support</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
