# Tests Rails's cache, which takes an error for a miss unless it is told otherwise. ../run.sh starts the clusters and runs it.
require "active_support"
require "active_support/cache"
require "minitest/autorun"
require "redis"
require "redis/distributed"
require "securerandom"

class RailsCache < Minitest::Test
  def cache_in(namespace)
    ActiveSupport::Cache.lookup_store(
      :redis_cache_store, url: "redis://127.0.0.1:#{ENV.fetch("OPEN_PORT")}", namespace: namespace, read_timeout: 60,
      error_handler: ->(exception:, **) { raise exception }
    )
  end

  def values = (1..300).to_h { |number| ["n#{number}", number] }

  def test_many_writes_under_a_hash_tag
    cache = cache_in("{#{SecureRandom.hex}}")
    cache.write_multi(values)
    assert_equal values, cache.read_multi(*values.keys)
  end

  def test_many_writes_of_any_slots_as_the_manual_sets_it_up
    redis = Redis::Distributed.new(["redis://127.0.0.1:#{ENV.fetch("OPEN_PORT")}"], reconnect_attempts: 0, timeout: 60)
    cache = ActiveSupport::Cache.lookup_store(:redis_cache_store, redis: redis, namespace: SecureRandom.hex)
    cache.write_multi(values)
    assert_equal values, cache.read_multi(*values.keys)
    assert_equal 2, cache.delete_multi(%w[n1 n2 absent])
    cache.clear
    assert_empty cache.read_multi(*values.keys)
  end

  def test_many_keys
    cache = cache_in(SecureRandom.hex)
    values.each { |key, value| cache.write(key, value) }
    assert_equal values, cache.read_multi(*values.keys, "absent")
    assert_equal 2, cache.delete_multi(%w[n1 n2 absent])
    cache.delete_matched("n1*")
    assert_equal values.reject { |key, _| key == "n2" || key.start_with?("n1") }, cache.read_multi(*values.keys)
    cache.clear
    assert_empty cache.read_multi(*values.keys)
  end
end
