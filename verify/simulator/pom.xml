<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>exchange.kestrel</groupId>
    <artifactId>kestrel</artifactId>
    <version>0.8.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>kestrel-simulator</artifactId>
  <description>The whole cluster in one seeded thread.</description>
  <properties>
    <!-- These tests run for long enough to need the optimising compiler, however few the cores. -->
    <test.compiler>-XX:TieredStopAtLevel=4</test.compiler>
  </properties>
  <dependencies>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-operations</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-observer</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-simworld</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-fix</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
  <profiles>
    <profile>
      <!-- The tests on real processes wait for these, most of which use one core. -->
      <id>many-cores</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <forkCount>0.125C</forkCount>
              <!-- Not the file system's order, which can leave the longest class for last. -->
              <runOrder>alphabetical</runOrder>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
