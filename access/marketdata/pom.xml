<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>exchange.kestrel</groupId>
    <artifactId>kestrel</artifactId>
    <version>0.8.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>kestrel-marketdata</artifactId>
  <description>Public depth, updates and trades, from the shard logs.</description>
  <dependencies>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-pipeline</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-matching</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-history</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
  </dependencies>
</project>
