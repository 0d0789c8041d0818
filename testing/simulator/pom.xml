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

  <artifactId>viewstamp-simulator</artifactId>
  <description>Deterministic simulation of whole nodes</description>

  <dependencies>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-history</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-test-support</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <slf4j.provider>io.viewstamp.simulator.runtime.TraceLoggerProvider</slf4j.provider>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
