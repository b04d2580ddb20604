<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>exchange.kestrel</groupId>
    <artifactId>kestrel</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>kestrel-node</artifactId>
  <description>Assembles one process of a cluster.</description>
  <dependencies>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-funds</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-matching</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-settlement</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
