<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.viewstamp</groupId>
    <artifactId>viewstamp-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>viewstamp-statemachine</artifactId>
  <description>The namespace: keys, sessions, elections, shard sets and watches</description>

  <dependencies>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-timing</artifactId>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-collections</artifactId>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-test-support</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <importPaths>
            <importPath>${project.basedir}/../protocol/src/main/proto</importPath>
          </importPaths>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- HeapAccountingTest needs full collections that leave no dead objects. -->
          <argLine>--sun-misc-unsafe-memory-access=allow -XX:MarkSweepDeadRatio=0</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
