# Tests clients/ruby. ../../e2e/setups_test.go runs it, and says which words in a command bring which fault.
require_relative "../../../clients/ruby/regrid_redis"
require "minitest/autorun"
require "securerandom"

class Setup < Minitest::Test
  def setup
    @redis = Regrid::Redis.new(port: Integer(ENV.fetch("AGENT_PORT")), agent_timeout: 60)
    @key = "{#{SecureRandom.hex}}"
  end

  def test_a_blocking_move_is_sent_once
    [@redis, @redis.dup].each_with_index do |redis, i|
      redis.rpush(@key, %w[1 2])
      assert_raises(Redis::ConnectionError) { redis.blmove(@key, "#{@key}#{i}-cut-once", "LEFT", "RIGHT", timeout: 1) }
      assert_equal 1, redis.llen("#{@key}#{i}-cut-once")
    end
  end

  def test_a_write_is_sent_once
    assert_raises(Redis::ConnectionError) { @redis.pipelined { |pipeline| pipeline.incr("#{@key}-cut-once") } }
    assert_equal "1", @redis.get("#{@key}-cut-once")
  end

  def test_a_pop_hears_an_outcome_after_its_wait
    @redis.rpush(@key, %w[1 2])
    assert_equal [@key, "1"], @redis.blpop([@key, "#{@key}-slow"], timeout: 1)
    assert_equal([[@key, "2"]], @redis.pipelined { |pipeline| pipeline.blpop([@key, "#{@key}-slow"], timeout: 1) })
  end

  def test_a_transaction_does_not_outlive_its_guard
    @redis.watch(@key)
    assert_raises(Redis::ConnectionError) { @redis.get("#{@key}-cut-once") }
    assert_raises(Redis::CommandError) { @redis.multi { |steps| steps.incr(@key) } }
    assert_equal([1], @redis.multi { |steps| steps.incr(@key) })
  end

  def test_nor_does_one_in_a_pipeline
    @redis.watch(@key)
    @redis.close
    assert_raises(Redis::CommandError) { @redis.pipelined { |pipeline| pipeline.multi { |steps| steps.incr(@key) } } }
    assert_nil @redis.get(@key)
  end

  def test_an_unknown_version_is_refused
    %w[4.7.1 5.0.8 6.0.0].each do |version|
      program = "Redis.const_set(:VERSION, '#{version}'); require ARGV[0]"
      said = IO.popen([RbConfig.ruby, "-rredis", "-e", program, "#{__dir__}/../../../clients/ruby/regrid_redis"], err: %i[child out], &:read)
      assert_includes said, "cannot make #{version} safe"
    end
  end

  def test_a_guard_can_be_set_anew
    assert_raises(Redis::ConnectionError) { @redis.watch(@key) { @redis.get("#{@key}-cut-once") } }
    assert_equal([1], @redis.watch(@key) { @redis.multi { |steps| steps.incr(@key) } })
  end
end
