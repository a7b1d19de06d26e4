<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.marisol</groupId>
    <artifactId>marisol-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>marisol-services</artifactId>
  <description>The gateway, booking, cache and store tiers.</description>

  <dependencies>
    <dependency>
      <groupId>dev.marisol</groupId>
      <artifactId>marisol-controls</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.marisol</groupId>
      <artifactId>marisol-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.microraft</groupId>
      <artifactId>microraft</artifactId>
    </dependency>
  </dependencies>
</project>
