"""Runs the function named by the first argument with boto3's default settings."""

import hashlib
import sys
from pathlib import Path

import boto3

client = boto3.client("s3")


def is_remote(path):
    return path.startswith("s3://")


def split_url(url):
    return url.removeprefix("s3://").split("/", 1)


def list_pages(url):
    bucket, prefix = split_url(url)
    for page in client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix):
        yield page.get("Contents", [])


def get_etags(url):
    """Maps each key below url, without the prefix, to its unquoted ETag."""
    _, prefix = split_url(url)
    return {entry["Key"].removeprefix(prefix): entry["ETag"].strip('"') for page in list_pages(url) for entry in page}


def copy_object(source, destination):
    if not is_remote(source):
        client.upload_file(source, *split_url(destination))
    elif is_remote(destination):
        bucket, key = split_url(source)
        client.copy({"Bucket": bucket, "Key": key}, *split_url(destination))
    else:
        Path(destination).parent.mkdir(parents=True, exist_ok=True)
        client.download_file(*split_url(source), destination)


def sync_tree(source, destination):
    """Downloads every object, or uploads each file whose MD5 differs from its ETag."""
    if is_remote(source):
        names = get_etags(source)
    else:
        etags = get_etags(destination)
        files = {str(path.relative_to(source)): path for path in Path(source).rglob("*") if path.is_file()}
        names = [name for name, path in files.items() if etags.get(name) != hashlib.md5(path.read_bytes()).hexdigest()]
    for name in names:
        copy_object(source + name, destination + name)


def upload_with_metadata(source, destination):
    bucket, key = split_url(destination)
    client.put_object(Bucket=bucket, Key=key, Body=Path(source).read_bytes(), Metadata={"stain": "dapi"}, ContentType="image/x-tile")


def print_metadata(url):
    bucket, key = split_url(url)
    response = client.head_object(Bucket=bucket, Key=key)
    print(response["Metadata"], response["ContentType"])


def print_keys(url):
    print(*get_etags(url), sep="\n")


def delete_object(url):
    bucket, key = split_url(url)
    client.delete_object(Bucket=bucket, Key=key)


def delete_tree(url):
    bucket, _ = split_url(url)
    for page in list_pages(url):
        response = client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": entry["Key"]} for entry in page]})
        assert len(response["Deleted"]) == len(page), response.get("Errors")


def print_presigned_url(url):
    bucket, key = split_url(url)
    print(client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": key}))


globals()[sys.argv[1]](*sys.argv[2:])
