<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.viewstamp</groupId>
    <artifactId>viewstamp-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>viewstamp-junit</artifactId>
  <description>JUnit extension that runs a cluster for an application's tests</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <distribution.path>io/viewstamp/junit/distribution</distribution.path>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-client-shaded</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
      <scope>provided</scope>
    </dependency>
    <!-- The node. Its jars are packaged as resources, which keeps them off the application's class path. -->
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-cli</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.viewstamp</groupId>
      <artifactId>viewstamp-test-support</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>../bin</directory>
        <targetPath>${distribution.path}/bin</targetPath>
        <includes>
          <include>viewstamp</include>
          <include>lib/*</include>
        </includes>
      </resource>
      <resource>
        <directory>../cli/src/main/resources/jvm</directory>
        <targetPath>${distribution.path}/lib</targetPath>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>package-node</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>copy-dependencies</goal>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <!-- Only this scope selects both "provided" and "runtime". -->
              <includeScope>test</includeScope>
              <excludeGroupIds>org.junit,org.opentest4j,org.apiguardian,org.assertj,net.bytebuddy</excludeGroupIds>
              <excludeArtifactIds>viewstamp-client-shaded</excludeArtifactIds>
              <outputDirectory>${project.build.outputDirectory}/${distribution.path}/lib/cli</outputDirectory>
              <outputFile>${project.build.outputDirectory}/${distribution.path}/class-path</outputFile>
              <prefix>lib/cli</prefix>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <!-- The tests need the packaged node and the shaded client. -->
          <execution>
            <id>default-test</id>
            <phase>integration-test</phase>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
